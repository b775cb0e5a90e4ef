package dev.pmesh.policy;

/** Bytes are not a label that this release can read. Such data is never public. */
public final class LabelFormatException extends IllegalArgumentException {
  /** Takes the cause, such as "it is cut short". */
  public LabelFormatException(String cause) {
    super("damaged label: " + cause);
  }
}
