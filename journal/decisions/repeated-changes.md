# A correction or withdrawal that is repeated

## The problem

An author cannot see whether a change has arrived. It may have expired, or have come during a block. Another of the author's devices may have changed the message since. A repeat under the old ID mends only the first, because a swarm stores no ID twice ([N6063](../bugs/N6063-earlier-words-from-a-device-that-is-behind.md), [N6065](../bugs/N6065-a-change-that-never-arrived-counts.md)).

## What we chose

A repeat is a new letter with a new version, and each device judges it when it is saved or received. If it changes nothing there, it has no line and no program is handed it. It still gives its version to the letter that has the words, so that an earlier correction which arrives late cannot win.

The old letter is queued again behind a repeated correction. So a reader who missed it gets it, and the command answers with the same row as ever.

The author keeps its last repeat as a hidden letter, for its other devices and in case of a loss. That goes when any version is deleted.

A feed on a device that has always been alone repeats under the old ID as before, since nothing else can have changed its words. It therefore costs its readers nothing.

## Options that lost

We reasoned about these, and built none.

| option | why it lost |
|---|---|
| Read the other devices' copies first | They may not have been written yet, and a restored device has none |
| Send the old letter as a further item | It passes a block, but a program that had stored other words would get no new message. Such an item is also not shown ahead of a backlog |
| Show every repeat | A feed would give its readers an urgent correction at each run |
| Repeat at most every few minutes | Two feeds that take turns would be wrong within that time |
| Hide any correction with the standing words | In a catch-up, a real change back to those words would be hidden from programs. Only a letter that says that it is a repeat is hidden |
