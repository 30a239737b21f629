package lab.diff;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ScheduleSeed;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.stake.Reports;
import kestrel.protocol.stake.Statement;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import lab.Dice;

/** Reports about one voting key (X12): true ones, and ones that miss in a single way. */
record Evidence(Hash genesis, SigningKey key, Dice dice) {
  private static final Position POSITION = new Position(1, 1);

  Transaction presence(BlockId block) {
    byte[] message = new Statement.Presence(block).message(genesis);
    return Reports.presence(key.key(), block.number(), key.sign(message));
  }

  Transaction twoSeals() {
    return seals(header(genesis, 5), header(genesis, 5));
  }

  Transaction twoVotes() {
    VoteKind kind = dice.nextBoolean() ? VoteKind.PREVOTE : VoteKind.PRECOMMIT;
    return votes(kind, kind, POSITION, header(genesis, 6));
  }

  /** None of these may be admitted. */
  List<Transaction> lies(BlockId head) {
    Header one = header(genesis, 5);
    Header other = header(genesis, 5);
    Vote vote = vote(VoteKind.PREVOTE, POSITION, one);
    byte[] content = ScaleReader.decode(twoSeals().encode(), ScaleReader::bytes);
    content[dice.nextInt(3, content.length)] ^= (byte) (1 << dice.nextInt(8));
    return List.of(
        presence(new BlockId(dice.hash(), head.number())),
        presence(new BlockId(head.hash(), head.number() + 1)),
        new Evidence(dice.hash(), key, dice).presence(head),
        seals(one, one),
        seals(one, header(genesis, 6)),
        seals(one, header(dice.hash(), 5)),
        seals(one, seal(one.unsealed().with(null, null))),
        Transaction.ofContent(content),
        Reports.votes(vote, one, vote, one),
        Reports.votes(vote, one, vote(VoteKind.PREVOTE, POSITION, other), one),
        votes(VoteKind.PREVOTE, VoteKind.PRECOMMIT, POSITION, other),
        votes(VoteKind.PROPOSAL, VoteKind.PROPOSAL, POSITION, other),
        votes(VoteKind.PREVOTE, VoteKind.PREVOTE, new Position(1, 2), other),
        votes(VoteKind.PREVOTE, VoteKind.PREVOTE, new Position(2, 1), other),
        votes(VoteKind.PREVOTE, VoteKind.PREVOTE, POSITION, header(dice.hash(), 5)));
  }

  private Transaction seals(Header first, Header second) {
    return Reports.seals(key.key(), first, second);
  }

  private Transaction votes(VoteKind firstKind, VoteKind kind, Position position, Header target) {
    Header first = header(genesis, 5);
    return Reports.votes(
        vote(firstKind, POSITION, first), first, vote(kind, position, target), target);
  }

  private Vote vote(VoteKind kind, Position position, Header target) {
    Ballot ballot = new Ballot(position, kind, target.id());
    return new Vote(ballot, key.key(), key.sign(ballot.encode()));
  }

  private Header header(Hash chain, long slot) {
    return seal(
        new UnsealedHeader(dice.hash(), slot, dice.hash(), dice.hash(), slot, 0, null)
            .with(null, new ScheduleSeed(chain, dice.hash())));
  }

  private Header seal(UnsealedHeader header) {
    return header.seal(key.sign(header.sealMessage()));
  }
}
