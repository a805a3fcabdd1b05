/** The identifier of a cue of a bitmap track, as JSON. */
interface BitmapCue {
  canvas: [width: number, height: number];
  rectangle: [x: number, y: number, width: number, height: number];
  image: string;
}

/** A text cue's identifier is the author's, and may be anything. */
function parseBitmapCue({ id, text }: VTTCue): BitmapCue[] {
  try {
    const cue = JSON.parse(id) as BitmapCue;
    return text === "" && cue.image.startsWith("data:image/png;") ? [cue] : [];
  } catch {
    return [];
  }
}

/** The canvas is centred on the picture at the picture's width. That of a cropped film is taller than the element. */
function createImage(video: HTMLVideoElement, { canvas, rectangle, image }: BitmapCue): HTMLImageElement {
  const { offsetWidth, offsetHeight } = video;
  const scale = Math.min(offsetWidth, (offsetHeight * video.videoWidth) / video.videoHeight) / canvas[0];
  const [x, y, width, height] = rectangle.map((length) => length * scale);
  const left = (offsetWidth - canvas[0] * scale) / 2 + x;
  const top = Math.max(Math.min((offsetHeight - canvas[1] * scale) / 2 + y, offsetHeight - height), 0);
  const element = Object.assign(new Image(), { src: image, alt: "", className: "playhead-subtitle" });
  element.dataset.edge = top + height / 2 > offsetHeight / 2 ? "bottom" : "top";
  Object.assign(element.style, {
    position: "absolute",
    left: `${video.offsetLeft + left}px`,
    top: `${video.offsetTop + top}px`,
    width: `${width}px`,
    height: `${height}px`,
    pointerEvents: "none",
  });
  return element;
}

/** Shows the active cues of bitmap tracks as images, which are siblings of `video`, until `signal` aborts. */
export function showBitmapSubtitles(video: HTMLVideoElement, signal: AbortSignal): void {
  let images: HTMLImageElement[] = [];
  const drawCues = (): void => {
    images.forEach((image) => image.remove());
    images = [...video.textTracks]
      .filter(({ mode }) => mode === "showing" && !signal.aborted)
      .flatMap(({ activeCues }) => [...(activeCues ?? [])] as VTTCue[])
      .flatMap(parseBitmapCue)
      .map((cue) => createImage(video, cue));
    video.after(...images);
  };
  const followTrack = ({ track }: TrackEvent): void => track?.addEventListener("cuechange", drawCues, { signal });
  video.textTracks.addEventListener("addtrack", followTrack, { signal });
  video.textTracks.addEventListener("change", drawCues, { signal });
  video.addEventListener("resize", drawCues, { signal });
  const resizeObserver = new ResizeObserver(drawCues);
  resizeObserver.observe(video);
  signal.addEventListener("abort", () => {
    resizeObserver.disconnect();
    drawCues();
  });
}
