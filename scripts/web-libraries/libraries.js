// The parts of OpenLayers, uPlot and oauth4webapi that the page uses. Nothing else is shipped.

import "ol/ol.css";
import "uplot/dist/uPlot.min.css";

export { default as GeoJSON } from "ol/format/GeoJSON.js";
export { default as TopoJSON } from "ol/format/TopoJSON.js";
export { default as Draw } from "ol/interaction/Draw.js";
export { defaults as interactions } from "ol/interaction/defaults.js";
export { default as Graticule } from "ol/layer/Graticule.js";
export { default as VectorLayer } from "ol/layer/Vector.js";
export { default as VectorImageLayer } from "ol/layer/VectorImage.js";
export { default as OlMap } from "ol/Map.js";
export { default as VectorSource } from "ol/source/Vector.js";
export { Fill, Stroke, Text } from "ol/style.js";
export { default as View } from "ol/View.js";
export { default as uPlot } from "uplot";
export {
  allowInsecureRequests,
  authorizationCodeGrantRequest,
  calculatePKCECodeChallenge,
  generateRandomCodeVerifier,
  generateRandomState,
  None,
  refreshTokenGrantRequest,
  validateAuthResponse,
} from "oauth4webapi";
