import Hls, { AudioStreamController, SubtitleStreamController } from "hls.js";
import type { BaseStreamController, HlsConfig, Level, MediaFragment } from "hls.js";

/** The proxy rounds a stated position to a segment with the same tolerance. */
const POSITION_TOLERANCE_S = 1e-6;
/** Browsers report the end of a buffered segment a few microseconds early. */
const BUFFER_TOLERANCE_S = 1e-4;

// eslint-disable-next-line @typescript-eslint/no-explicit-any -- TypeScript requires this signature of a mixin's base.
type ControllerClass = new (...parameters: any[]) => BaseStreamController;

function skipPassedSegments<Base extends ControllerClass>(
  base: Base,
  findFirstIndex: (bufferedEndS: number) => number,
): Base {
  return class extends base {
    protected override loadFragment(fragment: MediaFragment, level: Level, targetBufferTime: number): void {
      const index = Math.max(fragment.sn, findFirstIndex(targetBufferTime));
      // When the init segment of another rendition arrives, hls.js 1.7 aborts this request and does not repeat it.
      this.initFragmentLoader.abort();
      super.loadFragment(level.details?.fragments.at(index) ?? fragment, level, targetBufferTime);
    }
  };
}

/**
 * Returns hls.js controllers that never request a segment before the playhead or the end of the buffer, where runs
 * begin. Unmodified, they request the previous segment near a boundary, and for subtitles after every seek.
 */
export function createStreamControllers(segmentDurationS: number, getPositionS: () => number): Partial<HlsConfig> {
  const findFirstIndex = (bufferedEndS: number): number =>
    Math.floor(Math.max(getPositionS() + POSITION_TOLERANCE_S, bufferedEndS + BUFFER_TOLERANCE_S) / segmentDurationS);
  return {
    streamController: skipPassedSegments(Hls.DefaultConfig.streamController, findFirstIndex),
    audioStreamController: skipPassedSegments(AudioStreamController, findFirstIndex),
    subtitleStreamController: skipPassedSegments(SubtitleStreamController, findFirstIndex),
  };
}
