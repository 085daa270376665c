# `departures` named the destination of a namesake

**Found by** the author of [stamps per register](../../decisions/stamps-per-register.md), by reasoning. Reproduced on real nodes.

**How it showed.** A fast clock moved a task off a board. A task with the same id and another first board left later, and `departures` still named the first one's destination.

**Cause.** Only the stamps of the moves ordered them. Raising the later move's stamp would make it beat concurrent moves.

**Fix.** Such a move also writes a reserved tombstone, which is a register of its own and so can follow the false date alone. Departures are ordered by the greater of the two stamps.

**Left.** A task of 0.3.0 before its translation has one stamp for an operation, and gets no tombstone.

**Test.** `answers/departure_names_destination_of_namesake`.

**Cost.** The field name `"\u0000departure"` is reserved. Right clocks never write it.
