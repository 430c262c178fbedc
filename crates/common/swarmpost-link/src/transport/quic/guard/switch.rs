//! Where a lane leaves packets for its connections.

use std::task::{Context, Waker};

use quinn_proto::{ConnectionEvent, ConnectionHandle, Endpoint, EndpointEvent};

pub struct Switch {
    pub endpoint: Endpoint,
    /// By handle, which quinn keeps small.
    inboxes: Vec<Option<Inbox>>,
}

/// It holds no memory while it is empty, unlike a channel.
#[derive(Default)]
struct Inbox {
    events: Vec<ConnectionEvent>,
    waker: Option<Waker>,
}

impl Switch {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, inboxes: Vec::new() }
    }

    pub fn add(&mut self, ConnectionHandle(handle): ConnectionHandle) {
        self.inboxes.resize_with(self.inboxes.len().max(handle + 1), || None);
        self.inboxes[handle] = Some(Inbox::default());
    }

    pub fn remove(&mut self, handle: ConnectionHandle) {
        self.inboxes.get_mut(handle.0).map(Option::take);
        self.endpoint.handle_event(handle, EndpointEvent::drained());
    }

    pub fn deliver(&mut self, handle: ConnectionHandle, event: ConnectionEvent) {
        if let Some(Some(inbox)) = self.inboxes.get_mut(handle.0) {
            inbox.events.push(event);
            inbox.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Takes what has come, and arranges to be woken for more. `None` once the lane has ended.
    pub fn collect(
        &mut self,
        handle: ConnectionHandle,
        cx: &mut Context<'_>,
    ) -> Option<Vec<ConnectionEvent>> {
        let inbox = self.inboxes.get_mut(handle.0)?.as_mut()?;
        inbox.waker.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        Some(std::mem::take(&mut inbox.events))
    }

    pub fn close(&mut self) {
        self.inboxes.drain(..).flatten().filter_map(|inbox| inbox.waker).for_each(Waker::wake);
    }
}
