"""An audit with concurrent writers of the same keys, under overlapping faults."""
