package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** A method that is too large for its barriers. */
class OversizedTest extends PlacesFixture {
  /** It gives what it was last given. */
  public static final class Exchange implements UnaryOperator<String> {
    private static int padding = "table".length();
    private String last = "";

    @Override
    public String apply(String next) {
      String before = last;
      last = next;
      return before.repeat(padding / 5);
    }
  }

  private static UnaryOperator<String> withOversized(String method) throws Exception {
    return withReads(method, 8000);
  }

  @SuppressWarnings("unchecked")
  static UnaryOperator<String> withReads(String method, int reads) throws Exception {
    ClassLoader own = OversizedTest.class.getClassLoader();
    ClassNode type = Code.parse(Code.fileOf(Type.getInternalName(Exchange.class), own), 0);
    MethodNode large =
        type.methods.stream().filter(each -> each.name.equals(method)).findFirst().orElseThrow();
    for (int i = 0; i < reads; i++) {
      large.instructions.insert(
          Code.of(
              new FieldInsnNode(Opcodes.GETSTATIC, type.name, "padding", "I"),
              Code.op(Opcodes.POP)));
    }
    byte[] file = Code.write(type);
    var loader =
        new ClassLoader(own) {
          Class<?> define() {
            return defineClass(Exchange.class.getName(), file, 0, file.length);
          }
        };
    return (UnaryOperator<String>) loader.define().getConstructor().newInstance();
  }

  @Test
  void whatItMayHaveStoredLabelsTheWholeProcess() throws Exception {
    UnaryOperator<String> exchange = withOversized("apply");
    request(() -> assertThat(exchange.apply("tea")).isEmpty());
    assertDoesNotRaise(() -> assertThat(exchange.apply("")).isEqualTo("tea"));
    request(() -> assertThat(exchange.apply(readReligion())).isEmpty());
    assertRaises(() -> assertThat(exchange.apply("")).isEqualTo("a faith"));
    assertRaises(() -> {});
  }

  @Test
  void aTableOfConstantsLabelsNothing() throws Exception {
    request(() -> assertThat(readReligion() + withOversized("<clinit>")).isNotEmpty());
    assertDoesNotRaise(() -> withOversized("<clinit>"));
  }

  @Test
  void norDoesAClassThatThePolicyExempts() throws Exception {
    mesh.apply(POLICY + "heap_exempt: [" + Exchange.class.getName() + "]\n");
    UnaryOperator<String> exchange = withOversized("apply");
    request(() -> assertThat(exchange.apply(readReligion())).isEmpty());
    assertDoesNotRaise(() -> assertThat(exchange.apply("")).isNotEmpty());
  }
}
