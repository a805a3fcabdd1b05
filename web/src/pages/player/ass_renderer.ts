/** Draws ASS subtitles with libass. It is a bundle of its own, which the page loads when a track first needs it. */
import JASSUB from "jassub";

import type { AssRendererFactory } from "../../library/index.js";

/** The fallback font lacks these characters, which the browser's own fonts can show in plain cues. */
const UNCOVERED_PATTERN = /[^\p{sc=Latin}\p{sc=Greek}\p{sc=Cyrillic}\p{sc=Common}\p{sc=Inherited}]/u;
/** The number of fields before an event's text. */
const TEXT_FIELD_INDEX = 8;
/** Added to a ReadOrder that is in use, which retains the order within each part of a joined film. */
const READ_ORDER_STEP = 100_000;
/** libass is driven by the video's frame callbacks, and by a timer once none has come for FRAME_TIMEOUT_MS. */
const FRAME_TIMEOUT_MS = 150;
const REDRAW_INTERVAL_MS = 40;

/** Calls `redraw` when `video` moves without frame callbacks: in a still picture, or in WebKitGTK without compositing. */
function redrawWithoutFrames(video: HTMLVideoElement, redraw: () => void, signal: AbortSignal): void {
  let frameTimeMs = -Infinity;
  let drawnPositionS = video.currentTime;
  const recordFrame = (): void => {
    [frameTimeMs, drawnPositionS] = [performance.now(), video.currentTime];
    if (!signal.aborted) {
      video.requestVideoFrameCallback(recordFrame);
    }
  };
  video.requestVideoFrameCallback(recordFrame);
  const timer = setInterval(() => {
    if (signal.aborted) {
      clearInterval(timer);
    } else if (performance.now() - frameTimeMs > FRAME_TIMEOUT_MS && video.currentTime !== drawnPositionS) {
      drawnPositionS = video.currentTime;
      redraw();
    }
  }, REDRAW_INTERVAL_MS);
}

function getAssetUrl(name: string): string {
  return new URL(name, import.meta.url).href;
}

export const createAssRenderer: AssRendererFactory = async (video, { header, has_fonts }, signal) => {
  const jassub = new JASSUB({
    video,
    subContent: header,
    workerUrl: getAssetUrl("ass_worker.js"),
    wasmUrl: getAssetUrl("jassub-worker.wasm"),
    modernWasmUrl: getAssetUrl("jassub-worker-modern.wasm"),
    fonts: [getAssetUrl("default.woff2")],
    queryFonts: false,
  });
  const destroyRenderer = (): void => void jassub.destroy().catch(() => undefined);
  if (signal.aborted) {
    destroyRenderer();
  }
  signal.addEventListener("abort", destroyRenderer);
  await jassub.ready;
  const redraw = async (isForced: boolean): Promise<void> => {
    const { currentTime: mediaTime, videoWidth: width, videoHeight: height } = video;
    if (!signal.aborted && width > 0) {
      await jassub.manualRender({ mediaTime, width, height, expectedDisplayTime: performance.now() }, isForced);
    }
  };
  redrawWithoutFrames(video, () => void redraw(false), signal);
  const redrawIfStill = async (): Promise<void> => {
    if (video.paused || video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) {
      await redraw(true);
    }
  };
  // JASSUB skips a draw while its worker is busy, so this one is queued there, behind the events.
  const drawFirstEvents = async (): Promise<void> => {
    await redraw(true);
    await jassub.renderer._draw(video.currentTime, true);
  };
  let firstDraw: Promise<void> | undefined;
  let [mayHaveFonts, needsFonts] = [has_fonts, false];
  const checkFonts = (): void => {
    if (needsFonts && !mayHaveFonts) {
      throw new Error("the film has no font for the track's script");
    }
  };
  let hasLoadedFonts = false;
  const failed = new Promise<void>((resolve) => {
    jassub._worker.addEventListener("message", ({ data }: MessageEvent<{ missingCharacter?: string }>) => {
      if (hasLoadedFonts && UNCOVERED_PATTERN.test(data.missingCharacter ?? "")) {
        resolve();
      }
    });
  });
  // libass discards an event whose ReadOrder, the first field, it has seen before.
  const readOrders = new Set<number>();
  const allocateReadOrder = (field: string): string => {
    let readOrder = Number(field);
    while (readOrders.has(readOrder)) {
      readOrder += READ_ORDER_STEP;
    }
    readOrders.add(readOrder);
    return String(readOrder);
  };
  return {
    failed,
    addEvents: async (events) => {
      for (const { fields, start_ms, end_ms } of events) {
        const text = fields.split(",").slice(TEXT_FIELD_INDEX).join();
        needsFonts ||= UNCOVERED_PATTERN.test(text.replace(/{[^}]*}/g, ""));
        checkFonts();
        void jassub.renderer.processChunk(fields.replace(/^\d{1,9}\b/, allocateReadOrder), start_ms, end_ms - start_ms);
      }
      await (firstDraw ??= drawFirstEvents());
      await redrawIfStill();
    },
    addFonts: async (fonts) => {
      mayHaveFonts = fonts.length > 0;
      checkFonts();
      await jassub.renderer.addFonts(fonts);
      hasLoadedFonts = true;
      await redrawIfStill();
    },
  };
};
