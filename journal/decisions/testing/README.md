# Testing and measuring

- [How the lab makes its faults and spans machines](lab.md)
- [A lab that tells the truth](honest-lab.md)
- [Running every test in CI](ci.md)
- [From four steps to stages that run side by side](stages-side-by-side.md)
- [Tracing the failures that refused a day's work](what-failed-at-random.md)
- [Which scripts the simulator replaces](fewer-slow-scripts.md)
- [Tests that passed, and then failed on the same commit](unsteady-tests.md)
- [Why the web app's tests failed at random](unsteady-browser-tests.md)
- [The simulator](simulator.md)
- [A manual that can be read, or one that fits its budget](readable-manual.md)
- [Taking the whole fleet to real machines](fleet.md)
- [The whole fleet, a second time](whole-fleet.md)
- [A lab that shows a storm, and where its time goes](storm.md)
- [Staff in the lab, and whether their swarms are hot](staff-in-the-lab.md)
- [Mimes: a crowd that the lab can afford](mimes.md)
- [Running on full disks](full-disks.md)
- [Where the time goes, at full size](where-the-time-goes.md)
