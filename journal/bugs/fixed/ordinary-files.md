# `ordinary-files`: Kestrel refused or misread files as people save them

**Found by** testers of the operator's tools, at `5d4a5efb`. Rank 3.

| How it showed | Cause | Fix |
|---|---|---|
| `keys import` took one key of `cat keys/*.pem`, and succeeded on an empty file | Only the first PEM block was read | Every block must decrypt, and there must be a key. An account's file must hold just one |
| A seed file with a comment was refused | Each line had to be a seed | `#` begins a comment, which the commands keep. An error names its line |
| A password file that an editor had saved with a byte order mark opened no key | The mark counted as part of the password | It is dropped. A key that was sealed with it still opens, by a second try, so a wrong password now takes twice as long to refuse |
| A path that is not ASCII gave a stack trace under `LC_ALL=C` | Java encodes names by the locale | The launchers set `C.UTF-8` |

**Tests.** `KeystoreTest` and `LocaleTest`.
