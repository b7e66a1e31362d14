"""The client that sends load and writes down every request and answer."""
