package dev.pmesh.cli;

import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;

/** Words for a failure that ends a command. */
final class Failures {
  private Failures() {}

  static String describe(Throwable failure) {
    if (failure instanceof NoSuchFileException missing) {
      return missing.getFile() + ": no such file";
    }
    if (failure instanceof AccessDeniedException denied) {
      return denied.getFile() + ": permission denied";
    }
    if (failure instanceof FileAlreadyExistsException taken) {
      return taken.getFile() + ": a file of that name exists";
    }
    if (failure instanceof CharacterCodingException) {
      return "the input is not UTF-8 text";
    }
    Throwable cause = failure.getCause();
    if (cause != null && cause.toString().equals(failure.getMessage())) {
      return describe(cause);
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
