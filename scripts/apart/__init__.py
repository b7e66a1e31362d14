"""The parts of run-apart.py. They need only the standard library."""
