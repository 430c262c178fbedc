//! Carries the page's requests to the core, and files both ways. `page/shell.js` is the other end.

use std::{path::PathBuf, sync::Arc, time::Duration};

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Multipart, Path, Query, State, multipart::MultipartError};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use swarmpost_client::requests::{self as ask, Overview, Who};
use swarmpost_client::social::{Preparation, parse_key};
use swarmpost_client::{
    Call, Downloads, Error, Handle, Home, Message, PHOTO_FILE_BYTES_MAX, Request, Row, Value,
};
use tokio::sync::{Notify, Semaphore, watch};

/// How long a request for the state waits for a change.
const CHANGE_WAIT: Duration = Duration::from_secs(25);
/// How many requests may wait so. A browser opens six connections for all its tabs, and sending needs some.
const WAITING_REQUESTS_MAX: usize = 3;
/// For the answer to a wipe to leave.
const LAST_ANSWER_WAIT: Duration = Duration::from_secs(1);
/// Room for a form's boundaries and headers.
const FORM_OVERHEAD_BYTES: usize = 64 * 1024;

struct App {
    client: Handle,
    /// The home's folder.
    folder: PathBuf,
    waiting_room: Semaphore,
    /// Counts the client's changes, so that a page can say which it has seen.
    change: watch::Receiver<u64>,
    wiped: Arc<Notify>,
}

type Shared = State<Arc<App>>;

/// The routes, and the task that must run beside them. It ends once the home has been wiped.
pub(crate) fn routes(client: Handle, folder: PathBuf) -> (Router, impl Future<Output = ()>) {
    let ((counter, change), mut changes) = (watch::channel(0), client.changes());
    let wiped = Arc::new(Notify::new());
    let ending = wiped.clone();
    let counting = async move {
        loop {
            tokio::select! {
                Ok(()) = changes.changed() => counter.send_modify(|count| *count += 1),
                () = ending.notified() => return tokio::time::sleep(LAST_ANSWER_WAIT).await,
            }
        }
    };
    let router = Router::new()
        .route("/api/state", get(state))
        .route("/api/call", post(call))
        .route("/api/call-with-bytes", post(call_with_bytes))
        .route("/api/conversations/{key}", post(send))
        .route("/api/drafts/{key}", post(keep_draft_file))
        .route("/api/unqueued/{id}/file", get(unqueued_file))
        .route("/api/messages/{row}", axum::routing::delete(delete))
        .route("/api/files/{row}", get(file))
        .route("/api/sketches/{row}", get(sketch))
        .route("/api/wipe", post(wipe))
        .layer(DefaultBodyLimit::max(PHOTO_FILE_BYTES_MAX + FORM_OVERHEAD_BYTES))
        .with_state(Arc::new(App {
            client,
            folder,
            waiting_room: Semaphore::new(WAITING_REQUESTS_MAX),
            change,
            wiped,
        }));
    (router, counting)
}

#[derive(Deserialize)]
struct Seen {
    after: Option<u64>,
}

#[derive(Serialize)]
struct PageState {
    change: u64,
    #[serde(flatten)]
    overview: Overview,
}

/// Answers with nothing if nothing has changed, and the request may not wait.
async fn state(State(app): Shared, Query(seen): Query<Seen>) -> Result<Json<Option<PageState>>, Failure> {
    let (mut change, is_news) = (app.change.clone(), |change: &u64| Some(*change) != seen.after);
    if let Ok(_place) = app.waiting_room.try_acquire() {
        // With no change in time the answer is the same state again, which shows the page that the server is alive.
        let _ = tokio::time::timeout(CHANGE_WAIT, change.wait_for(is_news)).await;
    } else if !is_news(&change.borrow()) {
        return Ok(Json(None));
    }
    let (change, mut overview) = (*change.borrow(), app.client.call(ask::GetOverview {})?);
    if let Some(obstacle) = overview.obstacle.as_mut().filter(|_| overview.needs_invite) {
        obstacle.push_str(", and give it to “swarmpost rejoin”");
    }
    Ok(Json(Some(PageState { change, overview })))
}

async fn call(State(app): Shared, Json(call): Json<Call>) -> Result<Json<Value>, Failure> {
    let work = move || {
        if call.name == ask::CourierPack::NAME {
            app.client.queue_unqueued()?;
        }
        Ok(app.client.call_by_name(call)?)
    };
    blocking(work).await.map(Json)
}

/// For a request with whole files in it, which as JSON would take 32 times their size in memory.
/// The form's first field is the request, and the others are its fields that are bytes.
async fn call_with_bytes(app: Shared, mut form: Multipart) -> Result<Json<Value>, Failure> {
    let malformed = || Failure(StatusCode::BAD_REQUEST, "that is no request".to_owned());
    let first = form.next_field().await?.ok_or_else(malformed)?.bytes().await?;
    let mut request = Json::<Call>::from_bytes(&first).map_err(|_| malformed())?;
    let fields = request.with.as_map_mut().ok_or_else(malformed)?;
    while let Some(field) = form.next_field().await? {
        fields.push((field.name().unwrap_or_default().into(), Value::Bytes(field.bytes().await?.into())));
    }
    call(app, request).await
}

/// Once this has answered, the message depends neither on the page nor on this process.
async fn send(State(app): Shared, Path(key): Path<String>, form: Multipart) -> Result<Json<()>, Failure> {
    let accept = read_form(&key, form).await?;
    blocking(move || Ok(app.client.call(accept)?)).await.map(Json)
}

async fn keep_draft_file(
    State(app): Shared,
    Path(key): Path<String>,
    form: Multipart,
) -> Result<Json<()>, Failure> {
    let keep =
        ask::KeepDraftFile { conversation: parse_key(&key)?, message: read_form(&key, form).await?.message };
    blocking(move || Ok(app.client.call(keep)?)).await.map(Json)
}

async fn read_form(key: &str, mut form: Multipart) -> Result<ask::Accept, Failure> {
    let (mut message, mut preparation, mut replaces) = (Message::default(), Preparation::Original, None);
    let (mut draft, mut reply) = (None, None);
    while let Some(field) = form.next_field().await? {
        match field.name() {
            Some("file") => {
                message.file_name.get_or_insert_with(|| "file".to_owned());
                message.data = field.bytes().await?;
            }
            Some("file_name") => message.file_name = Some(field.text().await?),
            Some("photo") => preparation = Preparation::Photo,
            Some("voice") => preparation = Preparation::Voice,
            Some("draft") => draft = Some(field.text().await?),
            Some("urgent") => message.urgent = true,
            Some("reply") => reply = field.text().await?.parse().ok().map(Row),
            Some("replaces") => replaces = field.text().await?.parse().ok(),
            _ => message.text = field.text().await?,
        }
    }
    Ok(ask::Accept { to: Who::Key(parse_key(key)?), message, how: preparation, replaces, draft, reply })
}

async fn unqueued_file(State(app): Shared, Path(id): Path<u64>) -> Result<Response, Failure> {
    blocking(move || Ok(app.client.call(ask::GetUnqueued { id })?.data)).await.map(attachment)
}

/// Answers with the files that may still hold what was deleted.
async fn delete(State(app): Shared, Path(row): Path<Row>) -> Result<Json<Vec<String>>, Failure> {
    blocking(move || {
        let mut staying = Downloads::of(&app.folder).remove_copies(&app.client, Some(&[row]))?;
        app.client.call(ask::DeleteEvenUnsent { row })?;
        staying.extend(Home::set_aside(&app.folder));
        Ok(Json(staying.iter().map(|path| path.display().to_string()).collect()))
    })
    .await
}

/// Answers with the files that stay. This process holds the key too, so it ends.
async fn wipe(State(app): Shared) -> Result<Json<Vec<String>>, Failure> {
    blocking(move || {
        let staying = Home::wipe(&app.folder)?;
        app.wiped.notify_one();
        Ok(Json(staying.iter().map(|path| path.display().to_string()).collect()))
    })
    .await
}

async fn file(State(app): Shared, Path(row): Path<Row>) -> Result<Response, Failure> {
    blocking(move || Ok(app.client.content(row)?.data)).await.map(attachment)
}

async fn sketch(State(app): Shared, Path(row): Path<Row>) -> Result<Response, Failure> {
    blocking(move || Ok(app.client.sketch(row)?.into())).await.map(attachment)
}

/// Opening a file's link always saves it, so it can never become a page here.
fn attachment(data: Bytes) -> Response {
    ([(header::CONTENT_TYPE, "application/octet-stream"), (header::CONTENT_DISPOSITION, "attachment")], data)
        .into_response()
}

/// Packing and unpacking can take seconds, which the link's threads cannot spare.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|error| Failure(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?
}

/// Why a request failed, in words that the page shows as they are.
pub(crate) struct Failure(pub StatusCode, pub String);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::Input(_) | Error::Seal(_) | Error::OutboxFull => StatusCode::BAD_REQUEST,
            Error::TooMuchToPrepare => StatusCode::TOO_MANY_REQUESTS,
            Error::NoMessage | Error::Incomplete => StatusCode::NOT_FOUND,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self(status, error.to_string())
    }
}

impl From<MultipartError> for Failure {
    fn from(error: MultipartError) -> Self {
        Self(error.status(), error.body_text())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}
