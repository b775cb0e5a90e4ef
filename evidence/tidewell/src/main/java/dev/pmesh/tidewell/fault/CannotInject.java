package dev.pmesh.tidewell.fault;

/** This platform cannot inject a fault, or all of it. The result gives the message. */
final class CannotInject extends RuntimeException {
  CannotInject(String why) {
    super(why);
  }
}
