"""Records what clients see while nodes fail, and holds the record against the promises."""
