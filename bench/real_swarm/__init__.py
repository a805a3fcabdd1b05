"""Measures cold seek waits against stock libtorrent, Transmission and aria2 clients. See docs/real-swarm.md."""
