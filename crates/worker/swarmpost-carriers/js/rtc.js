// Holds WebRTC connections for `lines.js`, since a worker cannot. There is no signalling and no third party: the guard's
// answer follows from its address and its certificate.

/** Every guard's. They guard nothing: DTLS proves the guard, and the pass admits the worker. */
const ICE_NAME = "node";
const ICE_PASSWORD = "0000000000000000000000";
/** A crowded guard that is given this name lets the handshake go first. */
const RETURNING_ICE_NAME = "back";
/** A data channel cannot slow its sender down, so this bounds what waits for a busy worker. */
const UNTAKEN_BYTES_MAX = 64 << 20;

/** @typedef {{peer: RTCPeerConnection, channel: RTCDataChannel, untaken: number}} Line */
/** @typedef {{host: string, port: number, hash: ArrayBuffer, way: "channel" | "return" | "knock" | "ring"}} Guard */

/**
 * Serves the `Carriers` that has the other end of `port`. Returns what hangs up on all of its lines.
 * @param {MessagePort} port
 */
export function serveRtc(port) {
  /** @type {Map<number, Line>} */
  const lines = new Map();
  /** @type {(line: number, what: string, bytes?: Uint8Array) => void} */
  const tell = (line, what, bytes) => port.postMessage({ line, what, bytes });
  /** @param {number} line */
  const close = (line) => {
    lines.get(line)?.peer.close();
    lines.delete(line);
  };
  /** @param {number} line */
  const fail = (line) => {
    close(line);
    tell(line, "closed");
  };

  /**
   * @param {number} line
   * @param {Guard} guard
   */
  async function connect(line, guard) {
    const urls = `stun:${guard.host.includes(":") ? `[${guard.host}]` : guard.host}:${guard.port}`;
    const peer = new RTCPeerConnection({ iceServers: guard.way === "knock" ? [{ urls }] : [] });
    const channel = peer.createDataChannel("", { negotiated: true, id: 0 });
    const held = { peer, channel, untaken: 0 };
    lines.set(line, held);
    channel.binaryType = "arraybuffer";
    channel.onopen = () => tell(line, "up");
    channel.onclose = () => fail(line);
    channel.onbufferedamountlow = () => tell(line, "room");
    channel.onmessage = ({ data }) => {
      if (!(data instanceof ArrayBuffer) || (held.untaken += data.byteLength) > UNTAKEN_BYTES_MAX) return fail(line);
      tell(line, "data", new Uint8Array(data));
    };
    peer.oniceconnectionstatechange = () => {
      if (peer.iceConnectionState !== "connected") return;
      tell(line, "heard");
      if (guard.way === "ring") close(line);
    };
    peer.onconnectionstatechange = () => peer.connectionState === "failed" && fail(line);
    peer.onicecandidate = ({ candidate }) => candidate?.candidate.includes("typ srflx") && tell(line, "heard");
    await peer.setLocalDescription();
    if (guard.way === "knock") return;
    await peer.setRemoteDescription({ type: "answer", sdp: answer(guard, peer.localDescription?.sdp ?? "") });
  }

  port.onmessage = async ({ data }) => {
    const held = lines.get(data.line);
    try {
      if (data.order === "connect") await connect(data.line, data);
      else if (data.order === "write") held?.channel.send(data.bytes);
      else if (data.order === "close") close(data.line);
      else if (held) held.untaken -= data.count;
    } catch {
      fail(data.line);
    }
  };
  return () => [...lines.keys()].forEach(close);
}

/**
 * @param {Guard} guard
 * @param {string} offer
 */
function answer({ host, port, hash, way }, offer) {
  const fingerprint = Array.from(new Uint8Array(hash), (byte) => byte.toString(16).padStart(2, "0")).join(":");
  const mid = /^a=mid:(\S+)/m.exec(offer)?.[1];
  return [
    "v=0",
    "o=- 0 0 IN IP4 0.0.0.0",
    "s=-",
    "t=0 0",
    "a=ice-lite",
    `a=group:BUNDLE ${mid}`,
    "m=application 9 UDP/DTLS/SCTP webrtc-datachannel",
    "c=IN IP4 0.0.0.0",
    `a=mid:${mid}`,
    `a=ice-ufrag:${way === "return" ? RETURNING_ICE_NAME : ICE_NAME}`,
    `a=ice-pwd:${ICE_PASSWORD}`,
    `a=fingerprint:sha-256 ${fingerprint.toUpperCase()}`,
    // A ring waits for a handshake that no guard begins.
    `a=setup:${way === "ring" ? "active" : "passive"}`,
    "a=sctp-port:5000",
    `a=candidate:1 1 tcp 2105524479 ${host} ${port} typ host tcptype passive`,
    "a=end-of-candidates",
    "",
  ].join("\r\n");
}
