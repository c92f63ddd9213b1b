"""Records histories on real mounts and checks them against the promises. See README.md."""
