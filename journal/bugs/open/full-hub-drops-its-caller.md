# `full-hub-drops-its-caller`: a full hub drops a caller every three slots (open)

**Found by** a tester of the network, at 4ade88f4.

**How it showed.** A node with no discovery had one boot node, a Kestrel with a role in the trees and no place for callers. It made 9 connections in 45 s, and had no peer for a third of that time, in 2 runs of 2.

**Cause.** `PeerConnections.admit` gives a place for the trees before it makes an ordinary one. That caller never asks for a parent, so its link is closed as idle.

**A cure to try.** Offer such a peer an ordinary place before closing it.
