package dev.pmesh.cli;

import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;

/** Words for a failure that ends a command. */
final class Failures {
  private Failures() {}

  /** The parser's errors quote arguments, which may be a database's URL in the wrong place. */
  static IParameterExceptionHandler hidingPasswords(IParameterExceptionHandler usual) {
    return (error, args) -> {
      String text = String.valueOf(error.getMessage());
      return usual.handleParseException(
          masked(text).equals(text)
              ? error
              : new ParameterException(error.getCommandLine(), masked(text)),
          args);
    };
  }

  /** A password may hold any character, so this hides too much rather than too little. */
  private static String masked(String text) {
    return text.replaceAll("(?i)(password=).*", "$1***").replaceAll("(://[^:/]*:).*@", "$1***@");
  }

  static String describe(Throwable failure) {
    return masked(words(failure));
  }

  private static String words(Throwable failure) {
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
      return words(cause);
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
