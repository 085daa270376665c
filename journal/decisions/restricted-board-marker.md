# A marker in the ids of restricted boards

> The top 16 bits of a restricted board's counter are fixed. A board without that marker is ordinary, and one with it is withheld until its name or a value has arrived.

**Problem.** A device can have a board's id, and even its entries, before its name. It then cannot tell whether a value or an alert must be sealed, or whether it may show the board.

| option | verdict |
|---|---|
| Refuse every board without a name | Ordinary boards would refuse writes and alerts, also in a fleet without groups: a new device cannot know that there is none. |
| Send the name with each entry | It does not help a device that has joined by id and met nobody. |
| **A marker in the id** | Chosen. Nothing can arrive before it. |

None of the rejected options was built. [The first design](restricted-boards.md) rejected a marker, since earlier releases drew all 40 bits of the counter at random.
That holds only if the marker alone decides. Here the name still does, so an earlier board that has the marker by chance only waits for its name.

| marker bits | runs of earlier releases whose boards have it | random bits of a restricted board |
|--:|--:|--:|
| 8 | 1 in 256 | 32 |
| **16** | 1 in 65,536 | 24 |

The random bits matter only on a device that has lost the names of boards which it created. It then repeats an id with a probability of 1 in 17 million for each such restricted board and each new one.
