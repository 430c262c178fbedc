# Between the page's box and the outbox

A photo was scaled inside its HTTP request. For those seconds it showed nowhere, and a reload dropped the request and the photo with it. Texts that waited behind it in the page went too.
A failed send was put back into the box, over whatever had been attached since.

| option | |
|---|---|
| Only detach the work from the request | The photo survives, but a failure after a reload is silent, and the texts behind it are still lost |
| Keep it in the browser's storage | That puts mail on the disk outside the store's encryption |
| A new state in the store | It would survive the program too, but writes up to 100 MB, with its location, to keep 100 kB |
| **The program holds it in memory, in order for each conversation, and lists it in the state** | Chosen |

Such a message says "Preparing", never "Queued", and is lost if the program is ended in those seconds. One that fails stays in its conversation until it is edited or discarded.
A text with nothing ahead of it is still queued inside its request.

That loss was later judged worse than the writing, so such messages are now stored, in the tables `packing` and `originals`. There are two so that counting a try does not rewrite 100 MB.
They get no row among the messages until they are packed: one that fails may still be edited, and must leave no gap in its sender's sequence.

## Urgent marks

Opening a conversation marked all of it read, so an urgent message 60 messages up lost its mark unseen. Scrolling to it on opening would serve only one, and not one that a backlog fills in later.
Now only the message itself, on screen at two looks 400 ms apart with no dialog over it, clears its mark. A banner leads to each. A stranger's urgent messages get none of this.
