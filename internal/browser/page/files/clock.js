// @ts-check
// A worker that ticks. Its address ends with the milliseconds between two ticks.
setInterval(() => postMessage(null), Number(location.search.slice(1)));
