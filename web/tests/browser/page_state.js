/** What a failed scenario reports about its page. These functions run in the page. */

export function recordMediaEvents() {
  window.mediaEvents = [];
  const recordEvent = ({ type, target, timeStamp }) =>
    target instanceof HTMLMediaElement &&
    window.mediaEvents.push(
      `${Math.round(timeStamp)} ms: ${type} at ${target.currentTime} s ${target.error?.message ?? ""}`,
    );
  for (const type of ["loadstart", "abort", "seeking", "seeked", "waiting", "playing", "pause", "ended", "error"]) {
    document.addEventListener(type, recordEvent, { capture: true });
  }
}

export function describePage() {
  const video = document.querySelector("video");
  const { currentTime, duration, paused, seeking, ended, readyState, buffered = [] } = video ?? {};
  const events = window.mediaEvents ?? [];
  // The events before a restart explain it.
  const restartIndex = events.findLastIndex((event) => event.includes("abort"));
  const state = {
    timeMs: Math.round(performance.now()),
    video: { currentTime, duration, paused, seeking, ended, readyState },
    buffered: Array.from(buffered, (_, index) => [buffered.start(index), buffered.end(index)]),
    seekBarS: document.querySelector(".seek-bar input")?.valueAsNumber,
    shownFrame: readyState >= HTMLMediaElement.HAVE_CURRENT_DATA && window.readShownFrame?.(),
    presentedFrames: window.presentedFrames?.slice(-12).map(({ number }) => number),
    text: document.body.innerText.slice(0, 300),
  };
  const isReported = (_, index) => index >= events.length - 12 || (index <= restartIndex && index > restartIndex - 8);
  return [...events.filter(isReported), JSON.stringify(state)].join("\n");
}
