// Follows the sends and receives that baton runs.
import { emit, events, get, pause, visible } from "./api.js";
import { toast } from "./dom.js";
import { sentence } from "./format.js";

export const board = { version: 0, transfers: [], offline: false };

export const isActive = (t) => t.state === "running" || t.state === "queued";

export const isIdle = (t) => t.state === "stopped" || t.state === "failed";

export const transfersOf = (id) => board.transfers.filter((t) => t.delivery === id);

export const uploadOf = (id) => transfersOf(id).find((t) => t.sending);

const samples = new Map(); // the last ten seconds of each running transfer

// measure gives a transfer its rate, and a time left that includes what is still to be read back.
function measure(t) {
  const now = performance.now(), left = Math.max(t.total - t.done, 0) + (t.unread ?? 0);
  const recent = (samples.get(t.number) ?? []).filter((s) => s.phase === t.phase && s.done <= t.done && now - s.at < 10_000);
  // The first step is left out: a resumed transfer jumps to where it had stopped.
  if (t.done > 0 || (t.total === 0 && left > 0)) recent.push({ at: now, phase: t.phase, done: t.done, left });
  samples.set(t.number, recent);
  const perSecond = (bytes) => (recent.length > 2 ? bytes / ((now - recent[0].at) / 1000) : 0);
  const working = perSecond(recent[0]?.left - left);
  t.rate = perSecond(t.done - recent[0]?.done) || working;
  t.secondsLeft = working > 0 ? left / working : 0;
}

function announce(t) {
  if (["failed", "cancelled", "expired", "revoked"].includes(t.state)) toast(`${sentence(t.state)}: ${t.heading}`);
  if (t.state === "done") toast(`${t.sending ? "Handed off" : t.outcome.partial ? "Saved a part of" : "Received"}: ${t.heading}`);
}

export async function watchTransfers(signal) {
  let network = new AbortController();
  events.addEventListener("leaving", () => {
    network.abort();
    network = new AbortController();
    samples.clear();
    Object.assign(board, { version: 0, transfers: [] });
  }, { signal });
  while (!signal.aborted) {
    await visible();
    const asking = network.signal;
    try {
      const before = new Map(board.transfers.map((t) => [t.number, t.state]));
      Object.assign(board, await get(`transfers?seen=${board.version}`, AbortSignal.any([signal, asking])), { offline: false });
      for (const t of board.transfers) {
        if (t.state === "running") measure(t);
        else samples.delete(t.number);
        if (before.get(t.number) === "running") announce(t);
      }
    } catch {
      if (asking.aborted) continue;
      Object.assign(board, { version: 0, offline: true });
      for (const t of board.transfers.filter(isActive)) t.state = "stopped"; // they end with the program
      await pause(1000);
    }
    emit("transfers");
  }
}
