# The device

- [Searching sealed mail](search.md)
- [The roll call](roll-call.md)
- [A worker's program for other systems](other-systems.md)
- [Python: a wheel around the program](python.md)
- [The worker's store](client-store.md)
- [The web app: one page, and the core in a browser](web-app.md)
- [The web app's first load: compile for the compressor](web-app-size.md)
- [The web app's catch-up: what a page cannot see](web-app-catch-up.md)
- [The courier on a phone](courier-on-a-phone.md)
- [Reshaping the client](client-reshape.md)
- [One owner for a home](one-owner.md)
- [One feed of news, and tokens](feed.md)
- [The store's encryption, with search in mind](store-encryption.md)
- [Rows, IDs and the order of display](rows-and-ids.md)
- [One letter, and one way in](one-letter.md)
- [A message apart from its deliveries](deliveries.md)
- [Sending lost mail again, and hiding where it goes](healing.md)
- [What a home keeps, and what it says of it](a-home-at-rest.md)
- [Repairing a worker's store](repair.md)
- [Deleted records in free blocks](free-blocks.md)
- [Disk budgets](disk-budgets.md)
- [Commands within 100 ms, on a store of 100,000 messages](command-speed.md)
- [The envelope: every byte against a 384-byte step](envelope.md)
- [A shorter envelope: three bytes can go safely, so none does](shorter-envelope.md)
- [Locations: an allow-list, and more than one recipe for a photo](locations.md)
- [A photo's position inside a document or an archive](locations-in-documents.md)
- [A chat page that other sites cannot reach](chat-page.md)
- [Between the page's box and the outbox](page-unqueued.md)
- [The page in seven languages](languages.md)
- [Voice notes](voice-notes.md)
- [An order has versions](order-versions.md)
- [A lost answer goes again as it now stands](lost-answers.md)
- [A name is written once](a-name-is-written-once.md)
- [Corrections, withdrawals and replies](corrections.md)
- [Receipts](receipts.md)
- [Mail by courier](courier.md)
