/** Runs in the page. A recording needs no audio device, whereas an AudioContext in Firefox does. */
export async function isAudible(expected) {
  const video = document.querySelector("video");
  window.capturedStream ??= (video.captureStream ?? video.mozCaptureStream).call(video);
  const recorder = new MediaRecorder(new MediaStream(window.capturedStream.getAudioTracks()));
  recorder.start();
  setTimeout(() => recorder.stop(), 1000);
  const { data } = await new Promise((resolve) => (recorder.ondataavailable = resolve));
  const context = new OfflineAudioContext(1, 1, 48_000);
  const sound = await context.decodeAudioData(await data.arrayBuffer()).catch(() => undefined);
  const periods = sound
    ?.getChannelData(0)
    .filter((sample, index, samples) => sample > 0.01 && samples[index - 1] <= 0.01);
  return sound && Math.abs(periods.length / sound.duration / expected - 1) < 0.1;
}
