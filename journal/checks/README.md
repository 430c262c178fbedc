# Checks from outside, and figures of earlier releases

- [The figures of earlier releases](earlier-figures.md)
- [Upgrading from 0.4.0, by the changelog](upgrade-check.md)
- [Depth after the redesigns](depth-of-0.5.0.md)
- [The baseline, and what changed since](baseline.md)
- [What the fixes since 0.3.0 cost](cost-of-the-fixes.md)
- [A second reading of the tests that changed since 0.4.0](second-reading.md)
- [A second reading of the tests and promises that changed since 0.6.0](second-reading-of-0.7.0.md)
- [A second reading of branches, quiet swarms and the tests that changed with them](second-reading-of-branches-and-quiet-swarms.md)
- [A second reading of the tests that changed with the courier and the fleet](second-reading-of-the-courier-and-fleet.md)
- [Seed 605706: the checker called a mended file a repeat](seed-605706.md)
- [The clumsy operator](clumsy-operator.md)
- [The clumsy worker](clumsy-worker.md)
- [Checking 0.3.0 from outside](outside-check.md)
- [Checking the seams of 0.5.0 from outside](seams-check.md)
- [Checking enrolment, signing out and shared blocks from outside](staff-check.md)
- [Checking headcounts, one-trip sends and linked devices from outside](devices-check.md)
- [The last check of 0.5.0 from outside, and its promises](last-check.md)
- [Catch-ups and sends on real processes, in turn with 0.4.0](against-0.4.0.md)
- [The targets of 0.7.0, and what was measured](targets-of-0.7.0.md)
- [The targets of 0.5.0, and what was measured](targets.md)
- [What the redesigns of 0.5.0 left undone](left-of-the-redesigns.md)
- [What the new links, browsers, staff and fleet work left undone](left-of-the-growth.md)
- [Where the manual disagreed with itself](disagreements.md)
- [What the code assumes of its libraries and the file system](assumptions.md)
- [The libraries, parsers and limits that came after 0.4.0](new-libraries.md)
- [Leads that are not traced](leads-after-0.5.0.md)
- [Other places with the devices' mistakes](other-places-devices.md)
- [The same mistakes elsewhere: staff, roll calls and groups](other-places-groups.md)
- [Other places with the mistakes of the web app, files and Python](other-places-links.md)
- [The operator's tools: other places with the same mistakes](other-places-operator.md)
- [Other places with the mistakes of N1801 to N1807](other-places-swarms.md)
- [Checking the mechanisms of 0.7.0 in pairs](mechanisms-of-0.7.0.md)
- [Checking corrections, receipts, held backlogs and quiet swarms in pairs](corrections-and-backlogs.md)
- [Checking the courier and the fleet's inventory from outside](courier-and-inventory.md)
- [What 0.7.0 promises, and how each promise is checked](promises-of-0.7.0.md)
- [The checks of release 0.7.0: records, the upgrade and a fresh clone](release-of-0.7.0.md)
- [A new worker tries corrections, replies, receipts, voice, languages and the courier](a-new-worker.md)
- [A new operator and coordinator follow their guides](a-new-operator.md)
- [A second reading of the last changes before 0.7.0](second-reading-of-the-release.md)
- [A storm and a saturated swarm, in turn with 0.6.0](against-0.6.0.md)
